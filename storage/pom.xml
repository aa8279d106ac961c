<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0" xmlns:xsi="http://www.w3.org/2001/XMLSchema-instance"
    xsi:schemaLocation="http://maven.apache.org/POM/4.0.0 https://maven.apache.org/xsd/maven-4.0.0.xsd">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.livemirror</groupId>
    <artifactId>livemirror</artifactId>
    <version>0.7.0</version>
  </parent>
  <artifactId>livemirror-storage</artifactId>
  <description>Replay, primary index, row groups, visibility, rewrite and checkpoint</description>
  <dependencies>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-protocol</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>io.livemirror</groupId>
      <artifactId>livemirror-objectstore</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.roaringbitmap</groupId>
      <artifactId>RoaringBitmap</artifactId>
    </dependency>
  </dependencies>
</project>
