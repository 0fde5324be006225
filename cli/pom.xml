<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.rangeview</groupId>
    <artifactId>rangeview</artifactId>
    <version>0.1.0-SNAPSHOT</version>
  </parent>

  <artifactId>rangeview-cli</artifactId>

  <dependencies>
    <dependency>
      <groupId>io.rangeview</groupId>
      <artifactId>rangeview-server</artifactId>
    </dependency>
    <dependency>
      <groupId>io.rangeview</groupId>
      <artifactId>rangeview-bench</artifactId>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>org.jline</groupId>
      <artifactId>jline</artifactId>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
