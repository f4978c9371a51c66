<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
    <modelVersion>4.0.0</modelVersion>
    <parent>
        <groupId>braid</groupId>
        <artifactId>braid-parent</artifactId>
        <version>0.7.1</version>
        <relativePath>../../pom.xml</relativePath>
    </parent>
    <artifactId>braid-local</artifactId>
    <description>A cluster of processes on this machine.</description>

    <dependencies>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-authority</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-server</artifactId>
            <version>${project.version}</version>
        </dependency>
        <dependency>
            <groupId>braid</groupId>
            <artifactId>braid-failures</artifactId>
            <version>${project.version}</version>
            <scope>test</scope>
        </dependency>
    </dependencies>

    <build>
        <resources>
            <resource>
                <directory>../../release/conf</directory>
                <targetPath>braid/local</targetPath>
                <includes>
                    <include>node.options</include>
                </includes>
            </resource>
        </resources>
    </build>
</project>
