//! The core's top-level modules are layers, in the order of the table in `lib.rs`. Each imports only the earlier ones,
//! so no import cycle can cross from one to another.

use std::collections::BTreeMap;
use std::fs;
use std::path::{Path, PathBuf};

/// `lib.rs` re-exports all that these define, so other modules import it without naming the layer.
const RE_EXPORTED: [&str; 3] = ["types", "wire", "api"];

fn src() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("src")
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// The names in the first column of the table, lowest layer first.
fn layers() -> Vec<String> {
    let lib = fs::read_to_string(src().join("lib.rs")).unwrap();
    let cells = lib.lines().filter_map(|line| line.strip_prefix("//! | `")?.split('|').next());
    cells.flat_map(words).map(str::to_owned).collect()
}

/// The code of each file of a module, without its comments.
fn code_of(module: &Path) -> Vec<(PathBuf, String)> {
    if module.is_dir() {
        return fs::read_dir(module).unwrap().flat_map(|entry| code_of(&entry.unwrap().path())).collect();
    }
    let file = module.with_extension("rs");
    let text = fs::read_to_string(&file).unwrap();
    let code: Vec<_> = text.lines().filter(|line| !line.trim_start().starts_with("//")).collect();
    vec![(file, code.join("\n"))]
}

/// The names that the code takes from the crate's root: `a` in `crate::a::b`, and all in `crate::{A, B}`.
fn imports(code: &str) -> impl Iterator<Item = &str> {
    code.split("crate::").skip(1).flat_map(|path| match path.strip_prefix('{') {
        Some(list) => words(list.split('}').next().unwrap()).collect::<Vec<_>>(),
        None => words(path).take(1).collect(),
    })
}

fn public_names(code: &str) -> impl Iterator<Item = &str> {
    let items =
        code.lines().filter_map(|line| line.strip_prefix("pub ").or(line.strip_prefix("pub(crate) ")));
    items
        .filter_map(|item| words(item).find(|word| !["const", "enum", "fn", "struct", "type"].contains(word)))
}

#[test]
fn every_module_is_in_the_table_of_layers() {
    let entries = fs::read_dir(src()).unwrap().map(|entry| entry.unwrap().path());
    let mut modules: Vec<_> =
        entries.map(|path| path.file_stem().unwrap().to_str().unwrap().to_owned()).collect();
    modules.retain(|module| module != "lib" && module != "fixtures");
    let mut layers = layers();
    modules.sort();
    layers.sort();
    assert_eq!(modules, layers);
}

#[test]
fn a_layer_imports_only_earlier_layers() {
    let layers = layers();
    let mut rank_of = BTreeMap::new();
    for (rank, layer) in layers.iter().enumerate() {
        rank_of.insert(layer.clone(), rank);
        if RE_EXPORTED.contains(&layer.as_str()) {
            for (_, code) in code_of(&src().join(layer)) {
                rank_of.extend(public_names(&code).map(|name| (name.to_owned(), rank)));
            }
        }
    }
    let mut upward = Vec::new();
    for (rank, layer) in layers.iter().enumerate() {
        for (file, code) in code_of(&src().join(layer)) {
            let later = imports(&code).filter(|&name| rank_of.get(name).is_some_and(|&other| other > rank));
            upward.extend(later.map(|name| format!("{} imports {name}", file.display())));
        }
    }
    assert!(upward.is_empty(), "move what is shared to an earlier layer:\n{}", upward.join("\n"));
}
