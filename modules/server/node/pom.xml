<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tercet</groupId>
    <artifactId>tercet</artifactId>
    <version>0.4.0</version>
    <relativePath>../../../pom.xml</relativePath>
  </parent>
  <artifactId>tercet-node</artifactId>
  <description>One production process</description>

  <dependencies>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-engine</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-jvm</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-bookkeeper</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-http</artifactId>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcpkix-jdk18on</artifactId>
      <version>1.87</version>
    </dependency>
    <dependency>
      <groupId>ch.qos.logback</groupId>
      <artifactId>logback-classic</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.tercet</groupId>
      <artifactId>tercet-fakes</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <artifactId>maven-dependency-plugin</artifactId>
        <executions>
          <execution>
            <!-- For NodeClassPath. -->
            <id>libraries</id>
            <phase>process-resources</phase>
            <goals>
              <goal>list</goal>
            </goals>
            <configuration>
              <includeScope>runtime</includeScope>
              <excludeGroupIds>dev.tercet</excludeGroupIds>
              <outputFile>${project.build.outputDirectory}/dev/tercet/node/libraries.txt</outputFile>
            </configuration>
          </execution>
        </executions>
      </plugin>
    </plugins>
  </build>
</project>
