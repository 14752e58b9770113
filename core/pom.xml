<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.bwbroker</groupId>
    <artifactId>bwbroker-parent</artifactId>
    <version>0.5.0</version>
  </parent>
  <artifactId>bwbroker-core</artifactId>
  <description>The broker state machine, without I/O, threads or clocks.</description>

  <dependencies>
    <dependency>
      <groupId>com.google.protobuf</groupId>
      <artifactId>protobuf-java</artifactId>
    </dependency>
    <dependency>
      <groupId>com.google.guava</groupId>
      <artifactId>guava</artifactId>
    </dependency>
    <!-- Only for its primitive collections, which need no JVM flag. -->
    <dependency>
      <groupId>org.agrona</groupId>
      <artifactId>agrona</artifactId>
      <version>2.4.1</version>
    </dependency>
    <dependency>
      <groupId>dev.cel</groupId>
      <artifactId>cel</artifactId>
      <version>0.15.0</version>
    </dependency>
    <dependency>
      <groupId>org.bouncycastle</groupId>
      <artifactId>bcprov-jdk18on</artifactId>
      <version>${bouncycastle.version}</version>
    </dependency>
  </dependencies>

  <build>
    <plugins>
      <plugin>
        <groupId>io.github.ascopes</groupId>
        <artifactId>protobuf-maven-plugin</artifactId>
        <version>3.10.3</version>
        <configuration>
          <protocVersion>${protobuf.version}</protocVersion>
          <dependencyResolutionDepth>DIRECT</dependencyResolutionDepth>
          <ignoreProjectDependencies>true</ignoreProjectDependencies>
        </configuration>
        <executions>
          <execution>
            <goals>
              <goal>generate</goal>
            </goals>
          </execution>
        </executions>
      </plugin>
      <!-- Agrona's buffers need a JVM flag that opens jdk.internal.misc, so the generated codecs get FlatBuffer instead. -->
      <plugin>
        <artifactId>maven-antrun-plugin</artifactId>
        <version>3.1.0</version>
        <executions>
          <execution>
            <id>generate-flat-codecs</id>
            <phase>initialize</phase>
            <goals>
              <goal>run</goal>
            </goals>
            <configuration>
              <target>
                <!-- Neither generator deletes the classes of a message that its schema no longer has. -->
                <dependset>
                  <srcfileset dir="src/main" includes="protobuf/* sbe/*"/>
                  <targetfileset dir="${project.build.directory}" includes="generated-sources/protobuf/** protobuf-maven-plugin/**/*.json" erroronmissingdir="false"/>
                </dependset>
                <delete dir="${project.build.directory}/sbe"/>
                <java classname="uk.co.real_logic.sbe.SbeTool" classpathref="maven.plugin.classpath" fork="true" failonerror="true">
                  <jvmarg line="-XX:TieredStopAtLevel=1 --add-opens=java.base/jdk.internal.misc=ALL-UNNAMED"/>
                  <sysproperty key="sbe.output.dir" value="${project.build.directory}/sbe"/>
                  <sysproperty key="sbe.validation.suppress.output" value="true"/>
                  <arg file="src/main/sbe/flat.xml"/>
                </java>
                <replaceregexp match="(org\.agrona\.)?(Mutable)?DirectBuffer" replace="io.bwbroker.proto.flat.FlatBuffer" flags="g">
                  <fileset dir="${project.build.directory}/sbe"/>
                </replaceregexp>
                <copy todir="${project.build.directory}/generated-sources/protobuf" overwrite="true">
                  <fileset dir="${project.build.directory}/sbe" excludes="**/package-info.java">
                    <different targetdir="${project.build.directory}/generated-sources/protobuf"/>
                  </fileset>
                </copy>
              </target>
            </configuration>
          </execution>
        </executions>
        <dependencies>
          <dependency>
            <groupId>uk.co.real-logic</groupId>
            <artifactId>sbe-tool</artifactId>
            <version>1.38.1</version>
          </dependency>
        </dependencies>
      </plugin>
    </plugins>
  </build>
</project>
