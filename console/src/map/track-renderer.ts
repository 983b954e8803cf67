import {
  LEADER_VERTEX_FLOAT_COUNT,
  SYMBOL_FLOAT_COUNT,
  type MapGeometry,
} from "../picture/messages";
import { resizeCanvas } from "./canvas";
import { SYMBOL_COLOURS, ATLAS_COLUMN_COUNT, ATLAS_ROW_COUNT, drawAtlas } from "./symbols";
import { projectPoint, type Viewport } from "./viewport";

// `transform` is the scale and offset from the geometry's viewport to device pixels.
const VERTEX_PRELUDE = `#version 300 es
uniform vec3 transform;
uniform vec2 canvasSize;
layout(location = 0) in vec2 position;
vec2 getPixel() { return round(position * transform.z + transform.xy); }
vec4 toClip(vec2 pixel) { return vec4((pixel / canvasSize * 2.0 - 1.0) * vec2(1, -1), 0, 1); }`;

const SYMBOL_VERTEX_SHADER = `${VERTEX_PRELUDE}
uniform float symbolSize;
layout(location = 1) in float cell;
flat out vec2 cellOrigin;
void main() {
  cellOrigin = vec2(int(cell) % ${ATLAS_COLUMN_COUNT}, int(cell) / ${ATLAS_COLUMN_COUNT});
  gl_PointSize = symbolSize;
  gl_Position = toClip(getPixel() + fract(symbolSize / 2.0));
}`;

const SYMBOL_FRAGMENT_SHADER = `#version 300 es
precision highp float;
uniform sampler2D atlas;
flat in vec2 cellOrigin;
out vec4 colour;
void main() {
  colour = texture(atlas, (cellOrigin + gl_PointCoord) / vec2(${ATLAS_COLUMN_COUNT}, ${ATLAS_ROW_COUNT}));
}`;

const LEADER_VERTEX_SHADER = `${VERTEX_PRELUDE}
uniform float pixelRatio;
layout(location = 1) in vec3 offsetAndColour;
flat out vec3 lineColour;
const int COLOURS[] = int[](${SYMBOL_COLOURS.join().replaceAll("#", "0x")});
void main() {
  lineColour = vec3((ivec3(COLOURS[int(offsetAndColour.z)]) >> ivec3(16, 8, 0)) & 255) / 255.0;
  gl_Position = toClip(getPixel() + offsetAndColour.xy * pixelRatio);
}`;

const LEADER_FRAGMENT_SHADER = `#version 300 es
precision highp float;
flat in vec3 lineColour;
out vec4 colour;
void main() { colour = vec4(lineColour, 1) * 0.7; }`;

/** One program and one vertex buffer: a position, then the remaining floats as attribute 1. */
class DrawPass {
  private readonly program: WebGLProgram;
  private readonly vertexArray: WebGLVertexArrayObject;
  private readonly buffer: WebGLBuffer;
  private vertexCount = 0;

  constructor(
    private readonly gl: WebGL2RenderingContext,
    vertexSource: string,
    fragmentSource: string,
    private readonly floatCount: number,
  ) {
    this.program = gl.createProgram();
    for (const [type, source] of [
      [gl.VERTEX_SHADER, vertexSource],
      [gl.FRAGMENT_SHADER, fragmentSource],
    ] as const) {
      const shader = gl.createShader(type) as WebGLShader;
      gl.shaderSource(shader, source);
      gl.compileShader(shader);
      gl.attachShader(this.program, shader);
    }
    gl.linkProgram(this.program);
    if (!gl.getProgramParameter(this.program, gl.LINK_STATUS))
      throw new Error(`shader linking failed: ${gl.getProgramInfoLog(this.program) ?? ""}`);
    this.vertexArray = gl.createVertexArray();
    this.buffer = gl.createBuffer();
    gl.bindVertexArray(this.vertexArray);
    gl.bindBuffer(gl.ARRAY_BUFFER, this.buffer);
    const floatBytes = Float32Array.BYTES_PER_ELEMENT;
    gl.enableVertexAttribArray(0);
    gl.vertexAttribPointer(0, 2, gl.FLOAT, false, floatCount * floatBytes, 0);
    gl.enableVertexAttribArray(1);
    gl.vertexAttribPointer(
      1,
      floatCount - 2,
      gl.FLOAT,
      false,
      floatCount * floatBytes,
      2 * floatBytes,
    );
  }

  setVertices(vertices: Float32Array): void {
    this.gl.bindBuffer(this.gl.ARRAY_BUFFER, this.buffer);
    this.gl.bufferData(this.gl.ARRAY_BUFFER, vertices, this.gl.STREAM_DRAW);
    this.vertexCount = vertices.length / this.floatCount;
  }

  drawVertices(mode: GLenum, uniforms: Record<string, number[]>): void {
    const { gl } = this;
    gl.useProgram(this.program);
    for (const [name, values] of Object.entries(uniforms)) {
      const setter = (["uniform1fv", "uniform2fv", "uniform3fv"] as const)[values.length - 1];
      gl[setter](gl.getUniformLocation(this.program, name), values);
    }
    gl.bindVertexArray(this.vertexArray);
    gl.drawArrays(mode, 0, this.vertexCount);
  }
}

/**
 * Draws all symbols in one call and all leaders in another. Symbols are point sprites, because
 * instanced quads are far slower without a GPU (journal/console-rendering.md).
 */
export class TrackRenderer {
  private readonly gl: WebGL2RenderingContext;
  private passes: { symbols: DrawPass; leaders: DrawPass };
  /** Drawing an atlas takes about a frame, and a pan can alternate between two sizes. */
  private readonly atlasBySize = new Map<number, HTMLCanvasElement>();
  private atlasPixels = 0;
  private uploadedGeometry: MapGeometry | null = null;

  constructor(private readonly canvas: HTMLCanvasElement) {
    const gl = canvas.getContext("webgl2", { antialias: false, depth: false });
    if (!gl) throw new Error("The console needs WebGL 2, which this browser does not provide.");
    this.gl = gl;
    this.passes = this.createResources();
    canvas.addEventListener("webglcontextlost", (event) => event.preventDefault());
    canvas.addEventListener("webglcontextrestored", () => (this.passes = this.createResources()));
  }

  get isContextLost(): boolean {
    return this.gl.isContextLost();
  }

  drawGeometry(geometry: MapGeometry, viewport: Viewport): void {
    const { gl, canvas, passes } = this;
    resizeCanvas(canvas, viewport);
    gl.viewport(0, 0, canvas.width, canvas.height);
    gl.clear(gl.COLOR_BUFFER_BIT);
    if (geometry !== this.uploadedGeometry) {
      passes.symbols.setVertices(geometry.symbols);
      passes.leaders.setVertices(geometry.leaders);
      this.uploadedGeometry = geometry;
    }
    const symbolSize = Math.round(geometry.symbolPixels * devicePixelRatio);
    if (symbolSize !== this.atlasPixels) {
      const atlas = this.atlasBySize.get(symbolSize) ?? drawAtlas(symbolSize);
      this.atlasBySize.set(symbolSize, atlas);
      gl.texImage2D(gl.TEXTURE_2D, 0, gl.RGBA, gl.RGBA, gl.UNSIGNED_BYTE, atlas);
      this.atlasPixels = symbolSize;
    }
    const origin = projectPoint(viewport, geometry.viewport);
    const scale = 2 ** (viewport.zoom - geometry.viewport.zoom);
    const uniforms = {
      transform: [origin.x, origin.y, scale].map((value) => value * devicePixelRatio),
      canvasSize: [canvas.width, canvas.height],
    };
    passes.leaders.drawVertices(gl.LINES, { ...uniforms, pixelRatio: [devicePixelRatio] });
    passes.symbols.drawVertices(gl.POINTS, { ...uniforms, symbolSize: [symbolSize] });
  }

  private createResources(): { symbols: DrawPass; leaders: DrawPass } {
    const { gl } = this;
    gl.enable(gl.BLEND);
    gl.blendFunc(gl.ONE, gl.ONE_MINUS_SRC_ALPHA);
    gl.pixelStorei(gl.UNPACK_PREMULTIPLY_ALPHA_WEBGL, true);
    gl.bindTexture(gl.TEXTURE_2D, gl.createTexture());
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MIN_FILTER, gl.NEAREST);
    gl.texParameteri(gl.TEXTURE_2D, gl.TEXTURE_MAG_FILTER, gl.NEAREST);
    this.atlasPixels = 0;
    this.uploadedGeometry = null;
    return {
      symbols: new DrawPass(gl, SYMBOL_VERTEX_SHADER, SYMBOL_FRAGMENT_SHADER, SYMBOL_FLOAT_COUNT),
      leaders: new DrawPass(
        gl,
        LEADER_VERTEX_SHADER,
        LEADER_FRAGMENT_SHADER,
        LEADER_VERTEX_FLOAT_COUNT,
      ),
    };
  }
}
