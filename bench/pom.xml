<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>meander-bench</artifactId>
  <description>Workloads with checked answers, and peers to compare with</description>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-launch</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-transfer</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
    </dependency>
  </dependencies>
</project>
