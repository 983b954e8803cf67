<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>org.trackpicture</groupId>
    <artifactId>trackpicture</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>trackpicture-core</artifactId>

  <properties>
    <!-- Nearly all of these tests are simulations, each of which needs one core. -->
    <forkCount>0.375C</forkCount>
  </properties>

  <dependencies>
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
      <version>2.6.0</version>
    </dependency>
    <dependency>
      <groupId>net.jqwik</groupId>
      <artifactId>jqwik</artifactId>
      <version>1.9.3</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>org.trackpicture</groupId>
      <artifactId>trackpicture-testing</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
