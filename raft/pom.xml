<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>

  <parent>
    <groupId>io.rangeview</groupId>
    <artifactId>rangeview</artifactId>
    <version>0.6.0-SNAPSHOT</version>
  </parent>

  <artifactId>rangeview-raft</artifactId>
</project>
