//! A hash of the objects that a pickle describes, rather than of its bytes.
//!
//! It runs the pickle's opcodes without calling anything, and hashes the graph of objects that they build.
//! Everything in the pickle counts, the order of a dict included, with three exceptions: the order of a set,
//! whether equal objects are one or several, and what the pickler has wrapped in `tenure._values.digests.uncompared`.

mod graph;

use std::sync::LazyLock;

use tenure_core::Digest;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use self::graph::{Graph, Object, Order};

/// `None` if it has an opcode that CPython does not write for protocol 5.
pub fn digest(pickle: &[u8], buffer_hashes: &[u64]) -> Option<Digest> {
    let mut machine = Machine { input: pickle, buffer_hashes, ..Machine::default() };
    loop {
        match machine.bytes(1)?[0] {
            op::STOP => return Some(Digest(machine.graph.hash(machine.stack.pop()?))),
            opcode => machine.step(opcode)?,
        }
    }
}

/// As Python's `pickletools` names them.
#[rustfmt::skip]
pub mod op {
    pub const MARK: u8 = b'(';          pub const STOP: u8 = b'.';            pub const POP: u8 = b'0';
    pub const POP_MARK: u8 = b'1';      pub const NONE: u8 = b'N';            pub const BININT: u8 = b'J';
    pub const BININT1: u8 = b'K';       pub const BININT2: u8 = b'M';         pub const BINFLOAT: u8 = b'G';
    pub const BINBYTES: u8 = b'B';      pub const SHORT_BINBYTES: u8 = b'C';  pub const BINUNICODE: u8 = b'X';
    pub const EMPTY_TUPLE: u8 = b')';   pub const TUPLE: u8 = b't';           pub const EMPTY_LIST: u8 = b']';
    pub const APPEND: u8 = b'a';        pub const APPENDS: u8 = b'e';         pub const EMPTY_DICT: u8 = b'}';
    pub const SETITEM: u8 = b's';       pub const SETITEMS: u8 = b'u';        pub const BINGET: u8 = b'h';
    pub const LONG_BINGET: u8 = b'j';   pub const REDUCE: u8 = b'R';          pub const BUILD: u8 = b'b';
    pub const PROTO: u8 = 0x80;         pub const NEWOBJ: u8 = 0x81;          pub const EXT1: u8 = 0x82;
    pub const EXT2: u8 = 0x83;          pub const EXT4: u8 = 0x84;            pub const TUPLE1: u8 = 0x85;
    pub const TUPLE3: u8 = 0x87;        pub const NEWTRUE: u8 = 0x88;         pub const NEWFALSE: u8 = 0x89;
    pub const LONG1: u8 = 0x8a;         pub const LONG4: u8 = 0x8b;           pub const SHORT_BINUNICODE: u8 = 0x8c;
    pub const BINUNICODE8: u8 = 0x8d;   pub const BINBYTES8: u8 = 0x8e;       pub const EMPTY_SET: u8 = 0x8f;
    pub const ADDITEMS: u8 = 0x90;      pub const FROZENSET: u8 = 0x91;       pub const NEWOBJ_EX: u8 = 0x92;
    pub const STACK_GLOBAL: u8 = 0x93;  pub const MEMOIZE: u8 = 0x94;         pub const FRAME: u8 = 0x95;
    pub const BYTEARRAY8: u8 = 0x96;    pub const NEXT_BUFFER: u8 = 0x97;     pub const READONLY_BUFFER: u8 = 0x98;
    pub const TUPLE2: u8 = 0x86;
}

/// The function whose argument is left out of the digest.
static UNCOMPARED: LazyLock<Object> = LazyLock::new(|| {
    let text = |text: &str| Object::Hashed(xxh3_64_with_seed(text.as_bytes(), op::SHORT_BINUNICODE.into()));
    let name = [text("tenure._values.digests"), text("uncompared")];
    Graph::default().immutable(op::STACK_GLOBAL, Order::Significant(op::STACK_GLOBAL), &name)
});

#[derive(Default)]
struct Machine<'a> {
    input: &'a [u8],
    buffer_hashes: &'a [u64],
    graph: Graph,
    stack: Vec<Object>,
    marks: Vec<usize>,
    memo: Vec<Object>,
}

impl<'a> Machine<'a> {
    fn step(&mut self, opcode: u8) -> Option<()> {
        match opcode {
            op::PROTO => _ = self.bytes(1)?,
            op::FRAME => _ = self.bytes(8)?,
            op::READONLY_BUFFER => {}
            op::MARK => self.marks.push(self.stack.len()),
            op::POP => _ = self.stack.pop()?,
            op::POP_MARK => self.stack.truncate(self.marks.pop()?),
            op::MEMOIZE => self.memo.push(*self.stack.last()?),
            op::BINGET => self.recall(1)?,
            op::LONG_BINGET => self.recall(4)?,
            op::EMPTY_LIST | op::EMPTY_DICT | op::EMPTY_SET => self.mutable(opcode, 0)?,
            op::TUPLE2 if self.is_calling_state_setter() => self.call_state_setter()?,
            op::EMPTY_TUPLE => self.immutable(op::TUPLE, 0)?,
            op::TUPLE1..=op::TUPLE3 => self.immutable(op::TUPLE, (opcode - op::TUPLE1 + 1).into())?,
            op::TUPLE | op::FROZENSET => self.marked().and_then(|count| self.immutable(opcode, count))?,
            op::STACK_GLOBAL => self.immutable(opcode, 2)?,
            op::REDUCE if self.stack.iter().nth_back(1) == Some(&UNCOMPARED) => _ = self.stack.pop(),
            op::REDUCE | op::NEWOBJ => self.mutable(opcode, 2)?,
            op::NEWOBJ_EX => self.mutable(opcode, 3)?,
            op::APPEND | op::BUILD => self.extend(opcode, 1)?,
            op::SETITEM => self.extend(opcode, 2)?,
            op::APPENDS => self.marked().and_then(|count| self.extend(op::APPEND, count))?,
            op::SETITEMS => self.marked().and_then(|count| self.extend(op::SETITEM, count))?,
            op::ADDITEMS => self.marked().and_then(|count| self.extend(opcode, count))?,
            _ => self.atom(opcode).map(|hash| self.stack.push(Object::Hashed(hash)))?,
        }
        Some(())
    }

    fn atom(&mut self, opcode: u8) -> Option<u64> {
        let (tag, len) = match opcode {
            op::NEXT_BUFFER => return self.buffer_hashes.split_off_first().copied(),
            op::NONE | op::NEWTRUE | op::NEWFALSE => (opcode, 0),
            op::BININT1 | op::EXT1 => (opcode, 1),
            op::BININT2 | op::EXT2 => (opcode, 2),
            op::BININT | op::EXT4 => (opcode, 4),
            op::BINFLOAT => (opcode, 8),
            op::SHORT_BINUNICODE | op::SHORT_BINBYTES | op::LONG1 => (opcode, self.number(1)?),
            op::BINUNICODE | op::BINBYTES | op::LONG4 => (opcode, self.number(4)?),
            op::BINUNICODE8 | op::BINBYTES8 | op::BYTEARRAY8 => (opcode, self.number(8)?),
            _ => return None,
        };
        Some(xxh3_64_with_seed(self.bytes(len)?, tag.into()))
    }

    fn recall(&mut self, width: usize) -> Option<()> {
        let index = self.number(width)?;
        self.stack.push(*self.memo.get(index)?);
        Some(())
    }

    /// A reducer's state setter is pickled as `setter(object, state)`, whose result is dropped.
    fn is_calling_state_setter(&self) -> bool {
        self.input.starts_with(&[op::REDUCE, op::POP])
            && matches!(self.stack[..], [.., object, _setter, argument, _state] if object == argument)
    }

    fn call_state_setter(&mut self) -> Option<()> {
        self.bytes(2)?;
        self.stack.swap_remove(self.stack.len() - 2);
        self.extend(op::BUILD, 2)
    }

    /// Replaces the last `count` objects with a new one that is made of them.
    fn immutable(&mut self, opcode: u8, count: usize) -> Option<()> {
        self.make(opcode, count, Graph::immutable)
    }

    /// The same, for an object that later opcodes may add to.
    fn mutable(&mut self, opcode: u8, count: usize) -> Option<()> {
        self.make(opcode, count, Graph::mutable)
    }

    fn make(
        &mut self,
        opcode: u8,
        count: usize,
        make: impl FnOnce(&mut Graph, u8, Order, &[Object]) -> Object,
    ) -> Option<()> {
        let start = self.stack.len().checked_sub(count)?;
        let object = make(&mut self.graph, opcode, order_of(opcode), &self.stack[start..]);
        self.stack.truncate(start);
        self.stack.push(object);
        Some(())
    }

    /// Moves the last `count` objects into the one beneath them.
    fn extend(&mut self, opcode: u8, count: usize) -> Option<()> {
        let start = self.stack.len().checked_sub(count)?;
        let Object::Node(target) = self.stack[start.checked_sub(1)?] else { return None };
        self.graph.extend(target, order_of(opcode), &self.stack[start..]);
        self.stack.truncate(start);
        Some(())
    }

    /// Removes the last mark, and returns how many objects follow it.
    fn marked(&mut self) -> Option<usize> {
        self.stack.len().checked_sub(self.marks.pop()?)
    }

    fn number(&mut self, width: usize) -> Option<usize> {
        Some(self.bytes(width)?.iter().rev().fold(0, |number, &byte| number << 8 | usize::from(byte)))
    }

    fn bytes(&mut self, len: usize) -> Option<&'a [u8]> {
        self.input.split_off(..len)
    }
}

fn order_of(opcode: u8) -> Order {
    match opcode {
        op::FROZENSET | op::ADDITEMS => Order::Ignored,
        _ => Order::Significant(opcode),
    }
}
