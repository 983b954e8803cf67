<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.trackpicture</groupId>
    <artifactId>trackpicture</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>trackpicture-testing</artifactId>
  <description>JUnit extensions for the tests of the other modules.</description>

  <dependencies>
    <dependency>
      <groupId>org.junit.jupiter</groupId>
      <artifactId>junit-jupiter-api</artifactId>
    </dependency>
  </dependencies>
</project>
