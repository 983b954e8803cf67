<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.trackpicture</groupId>
    <artifactId>trackpicture</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>trackpicture-lab</artifactId>

  <properties>
    <!-- Nearly all of these tests are simulations, each of which needs one core. -->
    <forkCount>0.375C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.trackpicture</groupId>
      <artifactId>trackpicture-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.trackpicture</groupId>
      <artifactId>trackpicture-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
    <dependency>
      <groupId>org.trackpicture</groupId>
      <artifactId>trackpicture-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
