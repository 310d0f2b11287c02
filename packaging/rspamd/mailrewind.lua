-- Prepares rspamd for Mailrewind's rescans. Load it with dofile() from rspamd.local.lua.
--
-- Every scan runs all checks. A milter scan adds an encrypted record of its input to the email. A rescan trains no
-- classifier, sees the time of the first scan, and has a reply that identifies this module.
-- A rescore scores the recorded symbols of many emails in one request.
-- docs/design/scan-records.md specifies the record.
--
-- luacheck: read globals rspamd_config

-- The directory `mailrewind` is beside this file.
package.path = debug.getinfo(1, 'S').source:match('^@(.-)[^/]*$') .. '?.lua;' .. package.path

local configuration = require 'mailrewind.configuration'
local encryption = require 'mailrewind.encryption'
local learning = require 'mailrewind.learning'
local record = require 'mailrewind.record'
local rescore = require 'mailrewind.rescore'

-- Replaces a method of all tasks with `wrapper`, whose first argument is the original method.
local function wrap_method(task, name, wrapper)
  local methods = getmetatable(task).__index
  local original = methods[name]
  methods[name] = original and function(...)
    return wrapper(original, ...)
  end
end

local function wrap_task_methods(first_task)
  wrap_method(first_task, 'set_milter_reply', record.record_header_changes)
  wrap_method(first_task, 'set_rmilter_reply', record.record_header_changes)
  for _, name in ipairs({
    'adjust_result', 'remove_result', 'set_metric_score',
    -- A rescore would write the header fields for the request's envelope, which these replace.
    'set_from_ip', 'set_recipients', 'set_user',
  }) do
    wrap_method(first_task, name, record.record_result_change)
  end
  for _, name in ipairs({
    'get_groups', 'get_metric_action', 'get_metric_result', 'get_metric_score', 'get_symbols', 'get_symbols_all',
    'get_symbols_numeric',
  }) do
    wrap_method(first_task, name, function(read_result, task, ...)
      record.check_result_read(task, false)
      return read_result(task, ...)
    end)
  end
  for _, name in ipairs({ 'get_symbol', 'has_symbol' }) do
    wrap_method(first_task, name, function(read_symbol, task, ...)
      -- A second argument selects another result than the scan's.
      if select(2, ...) == nil then
        record.check_result_read(task, name == 'has_symbol')
      end
      return read_symbol(task, ...)
    end)
  end
  -- No callback runs after the setting want_spam, or after the flag skip.
  wrap_method(first_task, 'set_settings', function(set_settings, task, settings)
    if type(settings) == 'table' and settings.whitelist ~= nil then
      record.finish_recording(task)
    end
    return set_settings(task, settings)
  end)
  wrap_method(first_task, 'set_flag', function(set_flag, task, flag, ...)
    if flag == 'skip' and ... ~= false then
      record.finish_recording(task)
    end
    return set_flag(task, flag, ...)
  end)
  -- rspamd has no setter for the time with which DATE_IN_PAST compares the Date field.
  wrap_method(first_task, 'get_date', function(get_date, task, ...)
    local options = ...
    local is_message_date = type(options) == 'table' and options.format == 'message'
    local scan_time = not is_message_date and task:get_request_header('X-Mailrewind-Scan-Time')
    return scan_time and tonumber(tostring(scan_time)) or get_date(task, ...)
  end)
end

local function start_rescan(task)
  -- The controller would fail the scan that `learn` prepares. Mailrewind refuses its unmarked reply instead.
  if task:get_worker():get_name() == 'controller' then
    return
  end
  local refusal = learning.prevent_learning(task)
  if refusal then
    task:append_message(refusal, 'mailrewind_refusal')
    task:set_flag('skip')
  end
  task:append_message(configuration.spam_field_name, 'mailrewind_spam_field')
  if encryption.has_key then
    task:append_message(encryption.encrypt_bytes('key check', 0), 'mailrewind_key_check')
  end
end

local function start_recording(task)
  if not learning.is_rescan(task) then
    record.start_recording(task)
  end
end

local are_methods_wrapped = false

local function start_scan(task)
  if not are_methods_wrapped then
    are_methods_wrapped = true
    wrap_task_methods(task)
  end
  -- Otherwise rspamd skips the remaining checks once the score exceeds the highest action's threshold.
  task:set_flag('pass_all')
  if learning.is_rescan(task) then
    start_rescan(task)
  end
end

local function register_callback(name, stage, callback, priority)
  rspamd_config:register_symbol({
    name = name,
    type = stage,
    -- The highest priority runs first in its stage, but last among postfilters and idempotent symbols.
    priority = priority or 1000,
    flags = 'empty,nostat,explicit_disable,ignore_passthrough',
    callback = callback,
  })
end

register_callback('MAILREWIND_START', 'connfilter', start_scan)
register_callback('MAILREWIND_START_RECORD', 'prefilter', start_recording)
register_callback('MAILREWIND_START_RESCORE', 'prefilter', rescore.start_rescore)
register_callback('MAILREWIND_START_POSTFILTERS', 'postfilter', record.start_postfilters, -1000)
register_callback('MAILREWIND_INSERT_LATE_SYMBOLS', 'postfilter', rescore.insert_late_symbols, -1000)
register_callback('MAILREWIND_START_IDEMPOTENT', 'idempotent', record.start_idempotent_checks, -1000)
register_callback('MAILREWIND_FINISH_RESCORE', 'idempotent', rescore.finish_rescore)
register_callback('MAILREWIND_FINISH_RECORD', 'idempotent', record.finish_recording)
