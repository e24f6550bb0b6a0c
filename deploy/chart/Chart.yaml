apiVersion: v2
name: tenure
description: The heads and nodes of a tenure cluster.
version: 0.1.0
