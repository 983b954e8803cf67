# Console: build and rendering

The console must show 60,000 tracks at 20,000 updates/s, and build with only a JDK and Maven.

## Libraries

The design suggested MapLibre, deck.gl, milsymbol and pmtiles. Maven artifacts of maplibre-gl and
milsymbol (mvnpm, WebJars) and of pmtiles (mvnpm) did not resolve; deck.gl was not tried. esbuild for
Linux x64 and mgrs 1.0.0 did. esbuild for Linux arm64 and macOS arm64 did not, so those profiles are
untested. The map, the 16 frames and the PMTiles reader are therefore ours, and tests compare the
reader with the npm package. The scripts total 65 KB.

Of the world-atlas files, 1:50 million is committed (756 KB); 1:10 million is 3.7 MB.

## Symbols

The first guess was instanced quads. One draw of 60,000 symbols of 7 px on SwiftShader, alternating,
with a flat fragment shader and a pixel read to await the result:

| Option | Milliseconds, three runs |
| --- | --- |
| Instanced quads | 3,020, 2,740, 2,875 |
| Point sprites (chosen) | 23, 17, 17 |

Sprites also keep a console without a GPU usable. Neither option was measured on a GPU.

## Worker

The worker owns the socket and a table of typed columns. The page asks for one scene at a time, so a
slow page skips scenes and no queue grows. Decoding took 3 to 4 ms/s against a mock that sent 50
frames/s of sequential handles, and 18 to 22 ms/s against real posts on a busy machine. The cause of
the difference was not isolated. At 2% of a core, it was left alone.

## More symbols

Suspects, submarines and local contacts raised the atlas from 48 to 180 symbols, and added tests to
every loop over the tracks. The first version took about 1 ms more per scene. The filter's pass now also
computes each symbol's cell and the counts, and an atlas is kept per size. Three alternating runs of
both consoles against one demo with 60,000 tracks, at a load average of 19 to 28:

| Milliseconds | 0.1.0 | With 180 symbols |
| --- | --- | --- |
| Scene p50, still | 6.9, 7.7, 5.5 | 5.9, 6.2, 6.0 |
| Scene p50, panning | 5.8, 5.4, 5.7 | 5.6, 5.9, 5.8 |
| Scene p50, zoomed in | 7.1, 5.8, 6.4 | 7.2, 6.8, 6.9 |
| Draw p99, zoomed in | 9.2, 2.8, 3.9 | 11.1, 11.2, 6.7 |
| Frame interval p50, zoomed in | 22.3, 16.9, 18.5 | 18.0, 17.5, 18.0 |

The higher p99 is probably the first drawing of an atlas at a new size; it was not isolated.
