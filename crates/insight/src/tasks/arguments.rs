//! A call's arguments in brief, from the start of their encoding.

use std::io::{self, Write};
use std::path::Path;
use std::process::{Command, Stdio};

use tenure_codec::{Arguments, Parts, Plain, Rest, Slot};

const STRING_CHARS: usize = 60;

/// Takes pickled lists, and returns a text for each item of each. `tenure._values.previews` does the work.
pub trait Previewer: FnOnce(&[&[u8]]) -> Vec<Vec<String>> {}

impl<T: FnOnce(&[&[u8]]) -> Vec<Vec<String>>> Previewer for T {}

/// For a command, which cannot call into Python. `interpreter` is one that has this package.
pub fn previewer_in(interpreter: &Path) -> impl Previewer {
    move |pickles: &[&[u8]]| preview(pickles, interpreter).unwrap_or_default()
}

/// Returns one text for each call.
pub fn describe_arguments(calls: &[&[u8]], previewer: impl Previewer) -> Vec<String> {
    let calls: Vec<_> = calls.iter().map(|start| Arguments::read_start(start)).collect();
    let pickles: Vec<_> =
        calls.iter().map(|call| call.as_ref().and_then(pickle_of).unwrap_or_default()).collect();
    let mut previews =
        if pickles.iter().all(|it| it.is_empty()) { Vec::new() } else { previewer(&pickles) }.into_iter();
    let describe = |call: &Option<Arguments>| {
        let pickled = previews.next().unwrap_or_default();
        call.as_ref().map_or("<too long to show>".into(), |call| describe_call(call, pickled))
    };
    calls.iter().map(describe).collect()
}

fn describe_call(Arguments { slots, keywords, .. }: &Arguments, pickled: Vec<String>) -> String {
    let mut pickled = pickled.into_iter();
    let values = slots.iter().map(|slot| match slot {
        Slot::Plain(value) => describe_plain(*value),
        Slot::Unsigned(value) => value.to_string(),
        Slot::NextInput | Slot::Dead(..) => "<handle>".into(),
        Slot::NextOfRest => pickled.next().unwrap_or("<object>".into()),
    });
    let positional = std::iter::repeat_n(String::new(), slots.len().saturating_sub(keywords.len()));
    let names = positional.chain(keywords.iter().map(|name| format!("{name}=")));
    Vec::from_iter(names.zip(values).map(|(name, value)| name + &value)).join(", ")
}

fn describe_plain(value: Plain) -> String {
    match value {
        Plain::None => "None".into(),
        Plain::Bool(value) => if value { "True" } else { "False" }.into(),
        Plain::Int(value) => value.to_string(),
        Plain::Float(value) => format!("{value:?}"),
        Plain::Str(text) if text.chars().count() > STRING_CHARS => format!("'{text:.STRING_CHARS$}...'"),
        Plain::Str(text) => format!("'{text}'"),
        Plain::Bytes(bytes) => format!("<{} bytes>", bytes.len()),
    }
}

fn pickle_of<'a>(call: &'a Arguments) -> Option<&'a [u8]> {
    let Rest::Inline(value) = &call.rest else { return None };
    if let Ok(Parts::Pickle { pickle, .. }) = Parts::read(value) { Some(&value[pickle]) } else { None }
}

fn preview(pickles: &[&[u8]], interpreter: &Path) -> io::Result<Vec<Vec<String>>> {
    let mut command = Command::new(interpreter);
    command.args(["-P", "-m", "tenure._values.previews"]).stdin(Stdio::piped()).stdout(Stdio::piped());
    let mut python = command.spawn()?;
    python.stdin.take().expect("it is piped").write_all(&serde_json::to_vec(pickles)?)?;
    Ok(serde_json::from_slice(&python.wait_with_output()?.stdout)?)
}
