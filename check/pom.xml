<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.meander</groupId>
    <artifactId>meander</artifactId>
    <version>0.8.0</version>
  </parent>
  <artifactId>meander-check</artifactId>
  <description>Faults against real processes, and a verdict for each promise</description>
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
  </dependencies>
  <build>
    <plugins>
      <plugin>
        <artifactId>maven-surefire-plugin</artifactId>
        <configuration>
          <environmentVariables>
            <!-- The tests' servers do not live long enough to repay the optimizing compiler. -->
            <MEANDER_SERVER_OPTS>-XX:TieredStopAtLevel=1</MEANDER_SERVER_OPTS>
          </environmentVariables>
        </configuration>
      </plugin>
    </plugins>
  </build>
</project>
