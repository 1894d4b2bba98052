<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>meander-recovery</artifactId>
  <description>Recovery from a lost majority: its coordinator, and the part of each server</description>
  <dependencies>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-items</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-cluster</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>dev.meander</groupId>
      <artifactId>meander-testkit</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
