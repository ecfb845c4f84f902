<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tercet</groupId>
    <artifactId>tercet</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>experiment-by-neighbour</artifactId>
  <description>The first counting core, which splits a site by neighbour, against the one that splits it by owner</description>

  <dependencies>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>experiment-core</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-jvm</artifactId>
    </dependency>
  </dependencies>
</project>
