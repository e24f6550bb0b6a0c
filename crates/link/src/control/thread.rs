//! A thread that runs some of a node's links, so that their encoding, TLS and system calls cost its loop nothing.
//!
//! All orders pass through one queue, so they keep their order, and a turn of the loop wakes the thread only once.

use std::io;
use std::thread;

use tenure_core::{Incarnation, Peer};
use tokio::runtime::{Builder, Handle};
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinHandle;

use super::link::Command;
use super::table::{LinkId, Table};
use crate::InboundLagGauge;

pub(super) enum Order {
    Tell(Incarnation, Peer, Command),
    Forget(LinkId),
    /// The sender is dropped once every link has closed.
    Close(oneshot::Sender<()>),
}

/// When it is dropped, the thread ends with all its links.
pub(super) struct LinkThread {
    orders: mpsc::UnboundedSender<Order>,
    pub(super) inbound_lag: InboundLagGauge,
}

impl LinkThread {
    pub(super) fn start(table: Table) -> io::Result<Self> {
        let (orders, queue) = mpsc::unbounded_channel();
        let (started, handle) = std::sync::mpsc::channel::<io::Result<Handle>>();
        // The runtime is made on its own thread, since it could not be dropped within the loop's.
        thread::Builder::new().name("tenure-links".into()).spawn(
            move || match Builder::new_current_thread().enable_all().build() {
                Ok(runtime) => {
                    let _ = started.send(Ok(runtime.handle().clone()));
                    runtime.block_on(obey(table, queue));
                    runtime.shutdown_background();
                }
                Err(error) => _ = started.send(Err(error)),
            },
        )?;
        Ok(Self { orders, inbound_lag: InboundLagGauge::new(handle.recv().map_err(io::Error::other)??) })
    }

    pub(super) fn order(&self, order: Order) {
        assert!(self.orders.send(order).is_ok(), "a thread of links has ended");
    }

    /// Returns a task that ends once every link here has sent what it had.
    pub(super) fn close(&self) -> JoinHandle<()> {
        let (done, closed) = oneshot::channel();
        self.order(Order::Close(done));
        tokio::spawn(async { _ = closed.await })
    }
}

async fn obey(mut table: Table, mut queue: mpsc::UnboundedReceiver<Order>) {
    while let Some(order) = queue.recv().await {
        match order {
            Order::Tell(ours, peer, command) => table.tell(ours, peer, command),
            Order::Forget(id) => table.forget(id),
            Order::Close(done) => {
                let tasks = table.close();
                tokio::spawn(async move {
                    for task in tasks {
                        let _ = task.await;
                    }
                    drop(done);
                });
            }
        }
    }
}
