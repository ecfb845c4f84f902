<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.tercet</groupId>
  <artifactId>tercet-experiments</artifactId>
  <version>0.4.0</version>
  <packaging>pom</packaging>
  <description>Benchmarks and rejected designs. They build on the product, which knows nothing of them.</description>

  <modules>
    <module>..</module>
    <module>core</module>
    <module>by-neighbour</module>
    <module>flink-peer</module>
    <module>colour-cells</module>
  </modules>
</project>
