<!-- Keeps the driver's debug log out of the Java example's output. -->
<configuration>
  <root level="off"/>
</configuration>
