//! A TCP stream whose output another thread can send.
//!
//! Sending is most of what a small read costs. To its owner, output that is left here is like output that the kernel
//! holds: it leaves soon, and before any that is written later.

use std::io::{self, IoSlice, Write};
use std::sync::atomic::{AtomicBool, Ordering::SeqCst};
use std::sync::{Mutex, MutexGuard};

use mio::net::TcpStream;

/// A buffer that grew beyond this is given back once it is empty.
const IDLE_BUFFER_BYTES: usize = 8 << 10;

pub struct Outlet {
    pub stream: TcpStream,
    unsent: Mutex<Vec<u8>>,
    /// It can be asked while a send is under way.
    has_unsent: AtomicBool,
}

impl Outlet {
    pub fn new(stream: TcpStream) -> Outlet {
        Outlet { stream, unsent: Mutex::default(), has_unsent: false.into() }
    }

    pub fn has_unsent(&self) -> bool {
        self.has_unsent.load(SeqCst)
    }

    /// Nothing is sent for as long as the result is kept.
    pub fn unsent(&self) -> MutexGuard<'_, Vec<u8>> {
        self.unsent.lock().expect("no holder panics")
    }

    /// Sends what has been left here. After an error the rest stays, and the owner gets an event when it should try again.
    pub fn send(&self) -> io::Result<()> {
        let mut unsent = self.unsent();
        while !unsent.is_empty() {
            let count = (&self.stream).write(&unsent)?;
            unsent.drain(..count);
        }
        self.has_unsent.store(false, SeqCst);
        if unsent.capacity() > IDLE_BUFFER_BYTES {
            *unsent = Vec::new();
        }
        Ok(())
    }

    /// For its owner alone. Unless it `defers`, nothing may be unsent.
    pub fn writer(&self, defers: bool) -> impl Write {
        assert!(defers || !self.has_unsent());
        Writer { outlet: self, defers }
    }
}

struct Writer<'a> {
    outlet: &'a Outlet,
    defers: bool,
}

impl Write for Writer<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.write_vectored(&[IoSlice::new(bytes)])
    }

    fn write_vectored(&mut self, slices: &[IoSlice]) -> io::Result<usize> {
        let mut stream = &self.outlet.stream;
        match slices {
            _ if self.defers => {
                let mut unsent = self.outlet.unsent();
                slices.iter().for_each(|slice| unsent.extend_from_slice(slice));
                self.outlet.has_unsent.store(true, SeqCst);
                Ok(slices.iter().map(|slice| slice.len()).sum())
            }
            [slice] => stream.write(slice),
            _ => stream.write_vectored(slices),
        }
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}
