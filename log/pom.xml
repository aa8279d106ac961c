<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.livemirror</groupId>
    <artifactId>livemirror</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>livemirror-log</artifactId>
  <description>Write-ahead log and replication</description>
  <dependencies>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
