//! One Waybill process: the sockets, timers and files around a gateway and its replicas.

pub mod storage;
mod transfer;
