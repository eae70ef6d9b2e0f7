apiVersion: v2
name: waybill
description: A Redis-compatible, durable store that every region can write
version: 0.3.0
