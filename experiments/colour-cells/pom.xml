<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tercet</groupId>
    <artifactId>tercet</artifactId>
    <version>0.4.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>experiment-colour-cells</artifactId>
  <description>Slices against colour cells</description>

  <dependencies>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>experiment-by-neighbour</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
