-- Records a scan's symbols before group limits and composites apply, and inserts them into another result.
--
-- luacheck: read globals rspamd_config

local configuration = require 'mailrewind.configuration'

-- A symbol is recorded as its name, its multiplier and its options. An empty one precedes those of the postfilters.
local SYMBOL_END = '\30'
local VALUE_SEPARATOR = '\31'
local UNKNOWN_MULTIPLIER = '?'
local MAX_SYMBOLS_BYTES = 8 * 1024
local SCORE_TOLERANCE = 1e-6

-- A second result of each recorded scan. OFFSET_SYMBOL keeps its groups below their limits, so no score is clipped.
local UNCLIPPED_RESULT = 'mailrewind_unclipped'
local OFFSET_SYMBOL = 'MAILREWIND_OFFSET'
local OFFSET_WEIGHT = -1e6

-- The symbols of the groups with a `min_score`, which OFFSET_SYMBOL would exhaust. An email with one is scanned.
local has_minimum_by_name = {}

rspamd_config:add_on_load(function(config)
  local group_names = {}
  for group_name, group in pairs(config:get_groups(true)) do
    if (group.min_score or 0) < 0 then
      for _, name in ipairs(config:get_group_symbols(group_name)) do
        has_minimum_by_name[name] = true
      end
    else
      group_names[#group_names + 1] = group_name
    end
  end
  config:set_metric_symbol({ name = OFFSET_SYMBOL, score = OFFSET_WEIGHT, groups = group_names })
end)

local function update_options(task, symbol)
  local results = symbol and symbol.name and task:get_symbol(symbol.name, UNCLIPPED_RESULT)
  if results then
    symbol.options = results[1].options
  end
end

-- Composites also change UNCLIPPED_RESULT, so a symbol is read at its insertion, in the predicate of a later result.
-- rspamd adds its options after that, so they are read at the next insertion.
local function record_symbols(task, symbols)
  local symbols_by_name, latest = {}, nil
  task:add_named_result(UNCLIPPED_RESULT, function()
    return true
  end)
  task:insert_result_named(UNCLIPPED_RESULT, OFFSET_SYMBOL, 1)
  task:add_named_result('mailrewind_observer', function(_, name)
    update_options(task, latest)
    local results = task:get_symbol(name, UNCLIPPED_RESULT)
    if not symbols_by_name[name] then
      symbols_by_name[name] = { name = name }
      symbols[#symbols + 1] = symbols_by_name[name]
    end
    latest = symbols_by_name[name]
    latest.score = results and results[1].score
    return false
  end)
end

-- Returns nil unless the symbols determine the scan's result.
local function format_symbols(task, recording)
  if not recording.has_run_filters or recording.has_other_effects or configuration.has_grow_factor
      or task:get_settings() or task:get_settings_id() or task:has_pre_result() then
    return nil
  end
  local parts = {}
  for index, symbol in ipairs(recording.symbols) do
    local values = {}
    if symbol.name then
      local weight = configuration.get_weight(symbol.name)
      if not symbol.score or has_minimum_by_name[symbol.name] or (weight == 0 and symbol.score ~= 0) then
        return nil
      end
      update_options(task, symbol)
      values = { symbol.name, weight == 0 and UNKNOWN_MULTIPLIER or string.format('%.17g', symbol.score / weight) }
      for _, option in ipairs(symbol.options or {}) do
        if option:find('%c') then
          return nil
        end
        values[#values + 1] = option
      end
    end
    parts[index] = table.concat(values, VALUE_SEPARATOR) .. SYMBOL_END
  end
  local text = table.concat(parts)
  return #text <= MAX_SYMBOLS_BYTES and text or nil
end

-- Returns the symbols before and after the start of the postfilters.
local function split_symbols(text)
  local early_symbols, late_symbols = (SYMBOL_END .. text):match('^(.-\30)\30(.*)')
  return early_symbols:sub(2), late_symbols
end

local function is_clipped(task, result_name, name, expected_score)
  local results = task:get_symbol(name, result_name)
  return not results or math.abs(results[1].score - expected_score) > SCORE_TOLERANCE
end

-- Returns false if a symbol's multiplier is unknown and matters, or if a group limit clips a score. The record merges
-- a symbol's insertions, whose order decides how the symbols share the limit.
local function insert_symbols(task, result_name, text, weights_by_name)
  local symbols, negative_symbols = {}, {}
  for name, multiplier, option_text in text:gmatch('([^\31]+)\31([^\30\31]+)([^\30]*)\30') do
    local weight = weights_by_name[name] or configuration.get_weight(name)
    weights_by_name[name] = weight
    if (multiplier == UNKNOWN_MULTIPLIER and weight ~= 0) or has_minimum_by_name[name] then
      return false
    end
    local options = {}
    for option in option_text:gmatch('\31([^\31]*)') do
      options[#options + 1] = option
    end
    local symbol = { name = name, weight = weight, multiplier = tonumber(multiplier) or 1, options = options }
    table.insert(weight * symbol.multiplier < 0 and negative_symbols or symbols, symbol)
  end
  -- With the negative scores last, a limit clips here if it would in any order.
  for _, symbol in ipairs(negative_symbols) do
    symbols[#symbols + 1] = symbol
  end
  for _, symbol in ipairs(symbols) do
    task:insert_result_named(result_name, symbol.name, symbol.multiplier, symbol.options)
    if symbol.weight ~= 0 and is_clipped(task, result_name, symbol.name, symbol.weight * symbol.multiplier) then
      return false
    end
  end
  return true
end

return {
  record_symbols = record_symbols,
  format_symbols = format_symbols,
  split_symbols = split_symbols,
  insert_symbols = insert_symbols,
}
