<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>meander-launch</artifactId>
  <description>Server and gateway processes, and local clusters of them</description>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-server</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
