<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tercet</groupId>
    <artifactId>tercet</artifactId>
    <version>0.4.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>tercet-graph</artifactId>
  <description>The graph in immutable shard files, and the steps that count its triangles. The cluster does not use it yet.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-model</artifactId>
    </dependency>
  </dependencies>
</project>
