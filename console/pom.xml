<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.trackpicture</groupId>
    <artifactId>trackpicture</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>trackpicture-console</artifactId>
  <description>The browser console, as classpath resources under /console/.</description>

  <properties>
    <esbuild.version>0.25.10</esbuild.version>
    <esbuild.platform>linux-x64</esbuild.platform>
    <!-- package.json names the same version, for the unit tests. -->
    <mgrs.version>1.0.0</mgrs.version>
    <tools.directory>${project.build.directory}/tools</tools.directory>
    <bundle.directory>${project.build.outputDirectory}/console</bundle.directory>
  </properties>

  <!-- Build-time inputs. The provided scope keeps them off the server's classpath. -->
  <dependencies>
    <dependency>
      <groupId>org.mvnpm.at.esbuild</groupId>
      <artifactId>${esbuild.platform}</artifactId>
      <version>${esbuild.version}</version>
      <scope>provided</scope>
    </dependency>
    <dependency>
      <groupId>org.webjars.npm</groupId>
      <artifactId>mgrs</artifactId>
      <version>${mgrs.version}</version>
      <scope>provided</scope>
    </dependency>
  </dependencies>

  <build>
    <resources>
      <resource>
        <directory>static</directory>
        <targetPath>console</targetPath>
      </resource>
    </resources>
    <plugins>
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>bundle</id>
            <phase>generate-resources</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target xmlns:unless="ant:unless">
                <uptodate property="bundle.current" targetfile="${bundle.directory}/main.js">
                  <srcfiles dir="${project.basedir}" includes="src/** pom.xml tsconfig.json"/>
                </uptodate>
                <sequential unless:set="bundle.current">
                  <unzip dest="${tools.directory}">
                    <restrict>
                      <path refid="maven.compile.classpath"/>
                      <name name="*.jar"/>
                    </restrict>
                    <patternset includes="**/bin/esbuild **/${mgrs.version}/mgrs.js"/>
                    <flattenmapper/>
                  </unzip>
                  <chmod file="${tools.directory}/esbuild" perm="u+x"/>
                  <exec executable="${tools.directory}/esbuild" dir="${project.basedir}" failonerror="true">
                    <arg line="main=src/main.ts worker=src/picture/worker.ts style=src/ui/style.css"/>
                    <arg value="service-worker=src/service-worker.ts"/>
                    <arg line="--bundle --minify --format=esm --target=es2022 --log-level=warning"/>
                    <arg value="--alias:mgrs=${tools.directory}/mgrs.js"/>
                    <arg value="--outdir=${bundle.directory}"/>
                  </exec>
                  <touch file="${bundle.directory}/main.js"/>
                </sequential>
              </target>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>

  <profiles>
    <profile>
      <id>linux-arm64</id>
      <activation>
        <os>
          <name>linux</name>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <esbuild.platform>linux-arm64</esbuild.platform>
      </properties>
    </profile>
    <profile>
      <id>darwin-arm64</id>
      <activation>
        <os>
          <family>mac</family>
          <arch>aarch64</arch>
        </os>
      </activation>
      <properties>
        <esbuild.platform>darwin-arm64</esbuild.platform>
      </properties>
    </profile>
    <profile>
      <id>darwin-x64</id>
      <activation>
        <os>
          <family>mac</family>
          <arch>x86_64</arch>
        </os>
      </activation>
      <properties>
        <esbuild.platform>darwin-x64</esbuild.platform>
      </properties>
    </profile>
  </profiles>
</project>
