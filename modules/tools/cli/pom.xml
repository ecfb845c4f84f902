<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tercet</groupId>
    <artifactId>tercet</artifactId>
    <version>0.1.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>tercet-cli</artifactId>
  <description>The tercet command</description>

  <dependencies>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-node</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-planner</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-workload</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-kafka-source</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-local-cluster</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- For bin/tercet. -->
            <id>classpath</id>
            <phase>package</phase>
            <goals>
              <goal>build-classpath</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <outputFile>${project.build.directory}/classpath</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
